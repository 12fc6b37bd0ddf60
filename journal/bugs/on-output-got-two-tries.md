# `on_output` got the output of both tries of a repeated command

**Found by** a tester of 0.8.

**How it showed.** With `carry_on`, a caller that gathered a command's output had the start of it twice after a move.

**Cause.** A move undoes the command's writes, but nothing can undo a callback.

**Fix.** Once `on_output` has had a piece, the command runs again only if the callback has a method `rewind`, which is called first. Otherwise the workspace still moves, and the call raises `Fenced` and says why.

**On the way.** Holding the output back until the outcome would end streaming. Skipping as many bytes in the second try would splice two outputs, which differ as soon as they print a time. Neither was built. The first version refused from inside the second try, which counted as a failed command, and a tester found that the workspace then forgot its checkpoint.

**Test.** `test_output_is_taken_back_before_a_repeat`.

**Cost.** A plain function as `on_output` gives up the repeat.
