# A hidden caller's `fchmod` was refused after a write had dropped a set-id bit

**Found by** a model's independent attempt to break the code.

**How it showed.** A user wrote to a set-id file, which dropped that bit. Root, from outside the mount's PID namespace, then got `EACCES` from `fchmod` on an open descriptor. Nothing changed during the call.

**Cause.** The kernel's check stands in for a hidden caller only if the kernel has the present permissions. The reply to a write does not tell it of the lost bit, and `fchmod` asks for no attributes first.

**Fix.** A copy counts as present if it only has more set-id bits. Those bits let nobody pass a check.

**Cost.** None.

**Test.** `a_hidden_callers_fchmod_works_after_a_write_has_dropped_a_set_id_bit`.
