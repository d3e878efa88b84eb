# Put your changes in a file of your own. docs/kubernetes.md has the steps.

# Built from deploy/Containerfile, with its tag or digest. Required.
image: ""
imagePullSecrets: []

# Each node's own volume.
storage:
  size: 50Gi
  className: ""

# A ReadWriteMany claim, mounted at /srv/efface. Required if snapshot_dir or bundle_path is a folder.
sharedClaim: ""

# For a bucket's endpoint and credentials.
env: []
envFrom: []
serviceAccountName: ""
volumes: []
volumeMounts: []

# The search index may take 40% of the limit on memory.
resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}

# After each change, a job restarts the pods that it concerns, one at a time. It may list the namespace's pods and
# StatefulSets, and evict the nodes' pods. Turn it off if you may not grant that, and restart them yourself.
restartPods: true

# Two nodes on one machine fail together. Turn this off only for a trial.
oneNodePerMachine: true
nodeSelector: {}
tolerations: []
podAnnotations: {}

# efface writes the rest to DIR/kubernetes/values.json.
namespace: ""
tls: true
needsSharedClaim: false
nodes: []
