# A short cut failed calls if the servers were named by host

**Found by** a model's independent attempt to break the code, with real processes.

**How it showed.** A mount was cut off for 3.5 s, and its write gave `EIO`. With addresses in the volume file, nothing failed.

**Cause.** A mount closes its connections after 3 s of silence, and asked for the name at every call. That question was lost in the cut, and the resolver repeats one only after 5 s. While a name server was down, no node could reconnect at all.

**Fix.** A process keeps each name's last addresses. It calls one of them at once, and asks for the name in the background. The handshake proves who answers, so an old address does no harm.

**Cost.** After a name has moved, the first call goes to the old address, and can take 3 s to fail.

**Test.** `a_name_keeps_its_address_until_a_name_server_gives_another`, in the transport.
