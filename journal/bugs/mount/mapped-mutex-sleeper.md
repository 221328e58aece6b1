# A sleeper on a mapped mutex is never woken

Open. A `futex` wake on one machine does not reach a sleeper on another, although the mapping is said to be one memory.

**Found by** a model that went through what the manual admits.

**How it shows.** A thread waits on a word of a shared mapping. Another machine changes the word and wakes it. The thread sleeps on.

**Cause.** Each kernel keeps its own sleepers, by inode and offset, and neither the wait nor the wake sends a request.

**Why it is no limit of the kernel.** A sleeper must bear a wake without a reason. So a mount that gives a lease back could map the file itself, and wake every word of the pages that it
has dropped. Each sleeper would look at its word again, and so fetch the page.

**Why we have not built that.** A wake needs its page in the cache, so it takes the lease back, and there are 1,024 words to a page. A sleeper that goes back to sleep takes the lease too, and so must be woken at each
handover for as long as it sleeps. With sleepers on two machines that never ends. And a wake from a mount that has died never comes.

**Test.** `a_sleeper_on_a_mapped_word_is_woken_from_another_machine` is expected to fail.
