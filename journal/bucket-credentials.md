# Credentials that end

**Problem.** A bucket's keys were read once. A cloud role's session ends after about an hour, and then erasures would get 503,
and searches too once the bundle's lease had run out. This was found by reading another project's issue, and not by a run.

| Way | Verdict |
| --- | --- |
| obstore's own chain of sources | It ends at the machine's metadata address, and does not give its keys to the calls that are signed by hand. |
| botocore | A large import in every process of a node, with the same default addresses. |
| Three small sources in `bundle/stores/credentials.py` | Chosen: a file, a web identity, and a pod's agent. Each is used only if the environment names it. |

obstore's client is made anew when the keys change, so it always has fixed keys and never looks for any. Renewal runs on a thread
at half of the keys' life, which is measured by the issuer's clock. So no erasure waits for the issuer, and its outage has half an hour of slack.

**Checked.** Three real nodes went on erasing and taking snapshots after MinIO was restarted with other keys and the file was replaced. The tests
use MinIO's real session keys, from mock issuers. No cloud was tried.
