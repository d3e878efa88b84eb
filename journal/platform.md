# What a node assumes of its machine

Each of these was found by running a node somewhere other than where it was written.

## etcd's version

The fetch asked for `etcd >=3.4`. Our channel's newest was 3.4.16, so we believed that this was what users got; theirs was
3.7. A node that was restarted on an older etcd than its cluster's crashed three times, took that for a damaged folder, and
wiped it. Now the fetch names version and hash (a wrong hash was tried, and is refused), and each start checks the program
against the cluster's version. That is noted beside the member's folder, or asked of the other members if there is no
folder. Noting the program's own version would have been simpler, but forbids going back half-way through an upgrade, which
etcd allows. The solver stays: only it can fetch the minor version of a cluster that was founded on something else.

## Swap

A warning alone leaves the default unsafe, and a node cannot change its own control group. `mlockall` with `MCL_ONFAULT`
locks what is touched and keeps the sparse index sparse. Three catches:

- Under a finite `RLIMIT_MEMLOCK`, `MCL_FUTURE` makes some later allocation fail. So a node locks only with no limit or with
  `CAP_IPC_LOCK`, and otherwise warns.
- A fork does not inherit it, so each child locks itself.
- `MADV_REMOVE` refuses locked ranges, so the index would never have given memory back. It unlocks, punches and locks again.

It locks only where there is swap, looking every 10 s. The lock is tested from `/proc/self/smaps`; real swapping was not run.

## Names that mean loopback

Debian resolves a machine's own name to 127.0.1.1. The first draft listened on every address behind any name, which would
have opened a public interface of a node that is named by its private one. It now does so only if the name means nothing
but loopback.

## Python builds

conda-forge's 3.14 has no `os.memfd_create`. With the call made through `ctypes`, the demo passes there from an installed wheel.
