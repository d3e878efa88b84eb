# Nodes as pods

**Problem.** Platform teams need an image and a chart. A node ran unprivileged on a read-only root already, but it expects a
folder of its own that it can overwrite: once the keepers have the audit key and the certificate secret, and when it is removed.

**One StatefulSet for each node.** The pods of one StatefulSet mount the same Secrets, so each would have every signing key. A
removed node's name is also never used again, which a StatefulSet's ordinals cannot express. The price is that Kubernetes rolls
nothing across them, so the strategy is `OnDelete`, and one disruption budget covers all.

**Keys in a read-only Secret.** Three ways were weighed, and only the last was built.

| Way | Why not |
| --- | --- |
| Copy the Secret to the volume at the first start | The node would overwrite its copy and stop warning, while the Secret still held the keys. Renewed certificates would not arrive. |
| Let the node patch its Secret | Each pod would need a token for the API server, and the node a client for it. |
| The operator writes the Secrets anew | Chosen. A node's warning comes just when it would have overwritten a key, so `cluster write-manifests` acts on that, and adds no rule of its own. |

**No record of the namespace.** A node's host name gives its StatefulSet and namespace, so `DIR` has no further file that could disagree.

**The test.** A real API server and controller manager make the pods, under the `restricted` standard. A stand-in for the kubelet runs
them with podman, each in a new network namespace, with a hosts file for DNS. Two things went wrong on the way:

- podman lowers its own limit on processes to `pid_max`. So `default_ulimits` at the machine's hard limit failed, and 8,192 works.
- Unmounting an overlay syncs the whole disk. Beside other tests, stopping one pod took about 100 s. The layers are now mounted `volatile`.

**A restore's log.** A restore leaves the whole control log in each node's folder, and a Secret holds 1 MiB. Only the last way was built.

| Way | Why not |
| --- | --- |
| Split it over many Secrets | It grows with every erasure, and would all lie in Kubernetes' own etcd. |
| Leave it in the bundle | It would need no step by the operator. But the bundle would get a new kind of object, which someone must delete once all founders have it. |
| The Secret has its digest, and the operator copies it to the volume | Chosen. A node starts nothing until its copy matches, since a log that is cut off between two pages looks whole. |
