# `volume show` published a slip in the volume file

**Found by** a model that tested the operator's tools, at e036ebb7.

**How it showed.** An operator typed six hosts into `volume.toml`, and ran `volume show` to look. The set was open from then on, with no servers, and `df` gave `EIO`. Putting the old file back did not help.

**Cause.** Every command first signs a file from before there were signatures. It took a wrong signature for none.

**Fix.** A file whose signature does not fit is refused before any server is called. One with no signature is still signed, which is how a volume of 0.1.0 gets its first.

**Test.** `an_edit_of_the_volume_file_is_handed_to_no_server`.
