{{- if not .Values.nodes }}
{{- fail "give --values DIR/kubernetes/values.json, which `efface init DIR --kubernetes NAMESPACE` writes" }}
{{- end }}
{{- if ne .Values.namespace .Release.Namespace }}
{{- fail (printf "the nodes' addresses lie in the namespace %s: give --namespace %[1]s" .Values.namespace) }}
{{- end }}
{{- if and .Values.needsSharedClaim (not .Values.sharedClaim) }}
{{- fail "snapshot_dir or bundle_path is a folder: name a ReadWriteMany claim in sharedClaim" }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: efface
  labels: {app.kubernetes.io/name: efface}
spec:
  clusterIP: None
  # A node is ready only once it has reached the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: efface}
  ports:
    - {name: api, port: 7700, targetPort: api}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: efface
  labels: {app.kubernetes.io/name: efface}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: efface}
