# A slow, steady reader was cut off

- **Found by** a tester (a model), with the script `steady_reader_cut`.
- **How it showed.** A client that read a 12 MB reply at 16 KB a second lost its connection after 4 MB.
- **Cause.** Progress was judged by the buffer of the node, which drains only when a third of the one in the kernel is free.
- **Fix.** It is judged by the bytes that the client has acknowledged.
- **Test.** `test_a_client_that_reads_slowly_and_steadily_gets_its_whole_reply` in `tests/http/test_connection.py`.
- **Cost.** None.
