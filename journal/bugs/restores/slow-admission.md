# A set that restarted alone refused changes for longer than a restart may cost

Seed 19 of the long lives failed once a new message had shifted its timing: a `mkdir` took 1.04 s, 4.2 s after its set had restarted.

The simulator lets a fault count for 4 s after its remedy, and then owes each call an answer within 1 s. But a set that restarts while another keeps serving
must outwait the votes of its last run. That took 5.2 s, and its clients ask again every 0.2 s. So any change that began between 4.0 and 4.5 s after the start was late.

The 5 s were 2 s in which a deciding vote may be sent, and 3 s in which it may start. The first is now 1.25 s, and the set is admitted after 4.4 s.
It costs a move across sets that has taken over 1.25 s one more read of each far voter. We did not let the checker wait longer.

**Test.** `a_long_life_within_the_fault_budget_costs_no_mend_and_hides_no_restore`.
