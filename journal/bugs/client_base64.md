# The client sent bytes and arrays as base64 wherever they stood

**Found by.** A tester (a model), with the script `client_base64`.

**How it showed.** A subject that was bytes was stored as another person, and an array in `meta` as noise.

**Cause.** The JSON encoder writes bytes as base64, and the hook for arrays could not know where it was.

**Fix.** The request is converted first and then walked. An array is packed only as a `vector`, and is a list elsewhere.
Bytes elsewhere raise `TypeError`.

**Test.** `tests/client/test_encoding.py`.

**Cost.** The client walks each request in Python.
