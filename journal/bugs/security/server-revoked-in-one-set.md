# Revoking a server did not wait for the other sets

Revoking a server succeeded while a whole set had not heard.

**Found by** the independent review of 4a7cdd4.

**How it showed.** With set 1 down, `credential revoke server-0` and `volume replace 0` succeeded. When set 1 came back, it let that credential in.

**Cause.** Both commands took a server's credential to be of use only in its own set. It is an admin's at every set.

**Fix.** Both wait for four servers of every open set, and ask first if some set cannot hear.

**Cost.** Replacing a server while another set is down takes `--force`.

**Test.** `revoking_or_replacing_a_server_waits_for_every_set`.
