# A second Samba gateway refused the owners of files

**Found by** an independent check of 0.3.0. Alice could not change what she had made through the first.

**Cause.** `security.NTACL` names users by the gateway's random SID, and by numbers that go by the order in which they were added.

**Fix.** One SID on all gateways, and `passdb backend = smbpasswd`, which derives the numbers from the users' ids.

**Test.** `a_second_samba_gateway_knows_the_owners_and_a_show_folder_is_shared`.

**Cost.** A gateway that is in use must keep its SID and its users' numbers. The changelog says how.
