# A budget's own scrapes made its lone writer too slow for the lock

**Fixed in the test.**

**Found by** `looks_and_writes_keep_to_their_budgets`, once, on overloaded cores: the median of a lone writer's 21 writes had gone to the home.

A home advises a writer to take the lock once it is seven writes ahead of one in 50 ms. For the median to be right, that had to happen within ten writes, so they could be at most 16 ms apart.
But the test scraped four pages of metrics between each two, and a server's scrape syncs its disk. The failure left no times, so this cause is worked out, and was not measured. The rule itself had not changed.

Each of 21 files now gets eleven writes in a row, and the twelfth is counted. So the lock must come as soon as before.
