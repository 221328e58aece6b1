# Short cuts for ordinary changes of names

Status: current.

A create that is followed by a write took four rounds that each need five servers, and most renames took three. The figures are to follow.
