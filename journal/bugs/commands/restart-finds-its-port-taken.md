# A server that was restarted at once found its port taken

**Found by** a model's independent attempt to break the code, which killed servers under load and started them without waiting.

**Cause.** A process that has been killed keeps its ports, and the lock on its data folder, until its last thread has ended.

**Fix.** A server tries each of them for 5 s. So a second server that is started by mistake is refused 5 s later than it was.

**Test.** `a_restarted_server_waits_for_its_port_and_its_folder`, with real processes.
