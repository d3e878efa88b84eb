# After a time limit, the blocking client gave each call the reply to the one before

- **Found by** a tester (a model). It has no script.
- **How it showed.** A signal handler raised `TimeoutError` inside a call, as a time limit does. Later searches on that
  client returned another tenant's hits.
- **Cause.** The socket's own time-out is a `TimeoutError` too, and the loop caught it as a tick. Raised between `send` and
  the note of how much had been sent, it made the loop send the request again. The second reply stayed on a kept connection.
  The caller's exception was also lost, in that loop, in the retries, and in the HTTP parser's callbacks.
- **Fix.** The socket is non-blocking and the loop waits with `poll`, so it catches no `TimeoutError`. Any exception resets
  the connection, in both clients. The client's own time-outs carry `ETIMEDOUT`, and one without an `errno` ends the call.
  A kept connection that has anything to read is dropped before use.
- **Test.** `tests/client/test_interruptions.py` raises at every instruction of the connection's code in turn.
- **Cost.** Two more system calls for each blocking call.
