# Two faults of one server add up to over a second

**Found by** the simulator, once a model had tied its excuses to the faults that each call meets.

**How it showed.** In 2 of 1,200 runs about leases. A home stopped hearing one mount and crashed 0.75 s later, and a create took 1.19 s. Another lost its peers and then its power, and a read of permissions took 1.08 s.

**Cause.** Not traced. The call seems to begin its wait anew at the second fault.

**Fix.** None has been tried. The checker holds one fault of a server to 1 s, and several in a row to 10 s.

**Test.** `a_home_that_is_partly_cut_off_and_then_dies_holds_no_call_up_for_a_second`, which is expected to fail.
