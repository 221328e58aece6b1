# The forecast of a take-back hid an overwrite

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** The forecast said that nothing would be overwritten. The salvage then reverted a file that had been rewritten since the first salvage.

**Cause.** The forecast compared the live copies, and knew nothing of the asides that the first step puts back.

**Fix.** Servers list their asides, and the forecast puts them back by the same [rule](../../decisions/putting-back.md) as the servers.

**Cost.** A server's health is longer by some tens of bytes for each aside, of which there are at most 5,000.

**Test.** `the_forecast_of_a_take_back_names_the_later_write_that_it_overwrites`.
