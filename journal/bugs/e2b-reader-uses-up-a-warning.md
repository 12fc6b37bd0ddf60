# A read-only key used up the word of a stall

**Found by** a tester of 0.8.

**How it showed.** After a stall, a read-only key asked for a fork and got "Do not score it". The owner's next command ran with no warning.

**Cause.** The front noted the stall as told, with its own token, before anything had checked the caller's right to write.

**Fix.** Those calls are made with the caller's key. Reading the other routes found one more answer that skipped the key: a build's status came from the front's memory, even for an expired token. Each poll now reads the build's order with that key.

**Test.** `test_a_key_that_may_only_read_does_not_use_up_the_word_of_a_stall`.

**Cost.** One read for each poll of a build.
