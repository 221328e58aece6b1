# An upgrade stalled on what 0.2.0 had kept aside

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** The first upgraded server made a file give `EIO` that 0.2.0 had been serving, and `--give-up` refused until all six were upgraded.

**Cause.** We took a field of the aside to mean that its dispute was open. Release 0.2.0 sets that field in every aside.

**Fix.** The aside has a flag of its own, which 0.2.0 skips and never sets. Its asides count as quarantine, and stay until an operator gives them up. `--give-up` now needs only the servers that keep something to be up and upgraded, and four to answer.

**Cost.** A file that 0.2.0 served past a disputed commit goes on being served so.

**Test.** `only_an_aside_that_is_marked_as_disputed_refuses_its_file_and_fails_a_check`.
