# `pcall` caught a stack overflow

- **Found by** a model, while it replaced the interpreter. The documents say that a script past a limit writes nothing, but one past the call depth kept its writes, and `pcall` caught the error.
- **Cause:** gopher-lua raises an overflow as an ordinary error.
- **Fix:** an overflow ends the run, as the other limits do.
- **Test:** `TestStackOverflowCannotBeCaught`.
- **Changed test:** one case of `TestTimeLimitInterruptsScript` looped by catching overflows. It moved to the new test, and an endless `xpcall` recursion of depth 100 replaced it.
- **Cost:** a script that caught an overflow gets `ERR`.
