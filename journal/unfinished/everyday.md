# Everyday programs

Twice CephFS's speed is not reached. [The figures](../experiments/everyday.md) show where. The widest gaps come first.

1. **Reading a file again** outside a seal takes fifty times as long as on CephFS, since each call reaches the mount. Cut the cost of a request.
2. **Small writes** take five to seven times as long by default, and up to twice as long under write-behind.
3. **Trees of small files** take up to twice as long to write. Write-behind covers no creates, renames or changes of attributes.
4. **A full path into a sealed tree** still asks the mount about its top and each directory above.

Still to be run: pjdfstest and fsx under write-behind, write-behind against a quota, `peak` below overload, and the fetching ahead over a real round trip.
`sixfold bench everyday` shows a count of 0 for the steps that end after `--seconds`, although their times are right.
