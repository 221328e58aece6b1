# Everyday programs

Twice CephFS's speed is not reached. [The figures](../experiments/everyday.md) show where. The widest gaps come first.

1. **Reading a file again** outside a seal takes seventy times as long as on CephFS, since each call reaches the mount. On idle cores a cached read takes five times as long as a cached lookup, and nobody knows why. Trace that first.
2. **Small writes** take five to eight times as long by default, and up to twice as long under write-behind.
3. **Trees of small files** take up to twice as long to write. Write-behind covers no creates, renames or changes of attributes.
4. **A full path into a sealed tree** still asks the mount about its top and each directory above.

Write-behind has [passed pjdfstest, fsx and a quota](../experiments/checking-write-behind-and-the-pin.md). Still to be run: `peak` below overload, and the fetching ahead over a real round trip.
`sixfold bench everyday` takes a day that outlasts `--seconds` by 60 s for a hang. Raise `--patience` on a slow file system.
