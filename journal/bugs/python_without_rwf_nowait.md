# On conda-forge's Python, a search of rows on disk failed

**Found by.** A tester (a model), with the script `python_without_rwf_nowait`.

**How it showed.** Once a tenant outgrew `index_memory_mb`, its searches got 500 on conda-forge's Python 3.13.

**Cause.** That Python is built for a glibc without `preadv2`, so `os` lacks `RWF_NOWAIT`.

**What failed.** Writing the flag as a number is not enough. On the real build, `os.preadv` then raises `NotImplementedError`.

**Fix.** `base/page_cache.py` calls the C library's `preadv2` itself. That build has every other name that the project takes from
`os`, `mmap`, `fcntl`, `socket`, `select`, `signal`, `resource`, `time`, `ssl` and `hashlib`.

**Test.** `tests/storage/test_page_cache.py`.

**Cost.** Reading a cached row of 2 KB takes 3.5 µs, where it took 1.8.
