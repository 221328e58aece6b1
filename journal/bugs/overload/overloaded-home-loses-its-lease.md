# An overloaded home asked for too short a lease, and lost its grants

**Found by** a test in the simulator, which the independent review of 4a7cdd4 had also seen fail on other seeds.

**How it showed.** `an_overload_ends_no_healthy_lease` failed with 305 revocations after an unrelated change had moved its timing. It had failed on other seeds before.

**Cause.** A home's lease follows the shorter of each two successive round trips, so that one hiccup does not lengthen it. In a long overload, quick and slow turns alternate. The lease shrank to 1.1 s while single turns of the home took 0.9 s, and then one took 1.3 s.

**Fix.** Once the lease has grown at all, it follows the slowest recent round trip.

**Cost.** A home that dies in an overload keeps the others out for up to 2 s more often. Nothing changes on a set that keeps up.

**Test.** That one. It still failed with other homes for the directories, until [the overload itself was bounded](overload-fails-calls.md).
