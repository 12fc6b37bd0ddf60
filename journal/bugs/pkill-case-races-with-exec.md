# The comparison with runc hung in its `pkill` case

**Found by** CI, once. It has not repeated, so the cause is from reading.

**Cause.** The case repeated `pkill -x sleep` until it succeeded, and then waited for its own child to go. Earlier cases leave a `sleep` behind, so `pkill` could succeed while the child was still named `bash`.

**Fix.** The case waits until its child has the name, and one `pkill` must then succeed. If it hangs again, suspect the product.

**Cost.** None. The product did not change.
