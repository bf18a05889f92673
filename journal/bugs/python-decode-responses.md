# With decode_responses, the Python package could not resolve a write

**Found by** a model-run test of the clients.

**How it showed.** Every `resolve` raised `KeyError`, after fencing the ID. One value that was not UTF-8 made `run` raise `UnicodeDecodeError`, and the stage's
writes unknown. `encoding` applied to replies but not to arguments, and `db=1` raised a raw redis-py error.

**Cause.** redis-py decoded whole replies while reading the socket, and the package expected bytes.

**Fix.** The pool never decodes. `_Codec` applies the options to the arguments, and to each call's result when it is asked for. A rejected handshake is a `CommandError`.

**Test.** clients/python/tests/test_options.py.

**Cost.** None without those options.
