# Streamed input to an E2B command was dropped

**Found by** the SDK's own test of `StreamInput`.

**How it showed.** The command missed some of its input, with no error, in 53 of 640 tries.

**Cause.** The front sent the head of its answer before it had read the request. The SDK for Python may stop sending once it has that.

**Fix.** The head waits for the first message of the answer. None of 1,280 tries lost input after that.
