# Four small openings

Escape sequences in names, a readable log, and two leaks in the transport.

**Found by** the independent review of 4a7cdd4.

All four were found by reading.

| What | Fix | Test |
|---|---|---|
| `fsck` printed names as they were, so a file's name could steer an administrator's terminal. Log lines could quote such names too | Control characters become `?`, as in `top` | `a_name_cannot_steer_the_administrators_terminal` |
| The mount's log, which names files, could be read by every user | Its mode is 600, also in a dev cluster | `the_log_is_for_root_alone` |
| A connection that sent only requests for the home, and no hello, was never closed. The transport took it for the server's to look after, and the server never heard of it | Such requests do not end the count of a caller's silence | `a_caller_that_never_opens_a_session_is_dropped_whatever_it_asks_of_the_home` |
| A bulk connection that ended on a thread for streams left its entry in `IoThreads::away`, because entries went only with the events that the server gets | An I/O thread reports every link that has failed | None: the map cannot be seen from outside |

They cost nothing, except that `fsck --json` has the question marks too.
