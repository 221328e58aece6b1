# A hidden caller's `ftruncate` was refused on one machine

**Found by** a model's independent attempt to break the code.

**How it showed.** A caller that `/proc` hides wrote at the end of a file, and truncated it back. While other programs on the same machine called `stat`, up to one truncation in ten got `EINTR`, and changed nothing.

**Cause.** The mount [refuses](failed-write-truncates.md) a hidden truncation to any size that the kernel may have taken for the end. A `stat` raises the kernel's size to what it has found.
If the write overtook that raise, the old size went back on the list.

**Fix.** A raise cannot lower the size. So a truncation below the end of this machine's own writes is a program's, unless a reply has told the kernel of less since. Writes had that rule already. The model's case went from 34 refusals in 3,000 to none in 13,000.

**Cost.** None.

**Test.** `a_hidden_caller_can_take_back_its_write_while_others_call_stat`.
