# One long append made a lone program's later positions wrong

**Found by** a model that tested contents on real mounts.

**How it showed.** After one append of 20 MB, ten of ten short appends left a position up to 50 kB beyond the end.

**Cause.** The mount commits a long write up to a stripe's edge, ahead of the piece in hand. It took an end beyond that piece for another machine's
append, and so joined the racing appenders, whose kernels get no exact size.

**Fix.** That guess is gone. Only the leader, which sees whose appends overlap, says that there is a race.

**Cost.** None that was measured.

**Test.** `an_append_in_several_pieces_spoils_no_later_position`.
