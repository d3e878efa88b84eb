# An outside etcd that is restored cannot fork the log

## The problem

An operator's own etcd may be restored from a backup while the nodes run. A node asks the voters where the log ends before it
appends, but the request can be held, by a proxy or in a paused process. Meanwhile other nodes append at the same position, and
clients are answered. After the restore, etcd is exactly as it was when the held request was right, so it takes that request. The
other nodes then gave their log up, and the tenants that were created in between were lost.

`tests/simulation/control_log/test_held_appends.py` shows it with a proxy that passes held requests on after a restore.

## What was tried

| Option | Result |
| --- | --- |
| A lease, a revision or a token in etcd | It is in the backup too, so it fences nothing. |
| Sending only on a connection that is older than the question, and within 2 s | This was [the earlier fix](bugs/paused_node_forks_log.md). It fails behind an HTTP proxy, and it has been deleted. |
| Letting the majority's branch win once a fork is seen | Reasoned only. The node that sent the held request has already applied its entry and answered for it, so one side loses acknowledged changes either way. |
| Removing the outside etcd | This was the plan, since the list of known issues said that no fix could exist. It breaks a documented set-up, and needs a migration through `cluster recover` for each such cluster. |
| Choosing each entry by Paxos among the voters, before it is sent | Taken. |

The wrong guess was that the held request has to be stopped. It cannot be stopped, but it is harmless if it holds the same bytes as
every other request for that position.

## The design

With an outside etcd, a node first runs single-decree Paxos for the next position (`cluster/control/ballots.py`). If a voter has
accepted an entry for that position already, the node sends that entry instead of its own, and tries its own at the next position.
Nodes still learn entries from etcd, so nothing else in the log process has changed.

- The voters of a position are those of the state before it, so a change of voters needs no rule of its own.
- A voter keeps one vote, in `control/vote`. It votes only when its own log, which is synced, ends just before that position. So
  the entry that its previous vote chose is on a majority of the disks before that vote is replaced.
- A voter whose disk is old, or whose vote is damaged, abstains until the others have logged its start. Every position on which it
  could have voted is decided by then.

Keeping promises only in memory would save one sync. It is unsound: a voter that forgets a promise can accept an older ballot, after
the newer proposer has already counted it as empty.

## What it costs

Each entry takes two more round trips to the voters, and two more synced files on each of them. The time to acknowledge an erasure was
measured on three nodes and one etcd on three shared cores, with 100 erasures in a row, and the two versions in turn.

| | Median, in three runs | 90th percentile |
| --- | --- | --- |
| Before | 11.5, 10.2 and 12.5 ms | 13.6, 11.9 and 17.1 ms |
| With the votes | 15.8, 13.6 and 16.5 ms | 18.4, 16.3 and 24.8 ms |

A cluster that runs its own etcd takes no votes, since that etcd cannot be restored while the nodes run.

A change that got 503 while the outside etcd was away may have been chosen all the same, and it then takes effect when etcd is back.
The nodes' own etcd does the same with an entry that waits for a quorum. An etcd that refuses requests of 1 MiB can stop the log until
its limit is raised, because a chosen entry cannot be skipped.

A fork now needs a majority of the voters to lose their disks as well. The rescue of tombstones stays for that case.

## How it was checked

The six cases of `test_held_appends.py` fail without the votes. One of them restores etcd 25 times among power cuts, and checks that only
one entry is ever sent for each position. 48 random fault schedules passed with an outside etcd.
