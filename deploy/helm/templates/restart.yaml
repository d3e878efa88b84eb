{{- if .Values.restartPods }}
{{- /* It is no hook, so Helm does not wait for it, and the next upgrade or rollback deletes it wherever it stands. */}}
{{- $labels := dict "app.kubernetes.io/name" "efface-restart" | toJson }}
{{- $pods := list }}
{{- range .Values.nodes }}{{ $pods = append $pods (printf "%s-0" .name) }}{{ end }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: efface-restart, labels: {{ $labels }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: efface-restart, labels: {{ $labels }}}
rules:
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [""], resources: [pods/eviction], resourceNames: {{ toJson $pods }}, verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: efface-restart, labels: {{ $labels }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: efface-restart}
subjects:
  - {kind: ServiceAccount, name: efface-restart, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: efface-restart-{{ .Release.Revision }}, labels: {{ $labels }}}
spec:
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      serviceAccountName: efface-restart
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: {{ toJson .Values.tolerations }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7700
        runAsGroup: 7700
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: restart
          image: {{ quote .Values.image }}
          command: [python3, -c, {{ .Files.Get "files/restart.py" | toJson }}]
          args: ["https://kubernetes.default.svc", /var/run/secrets/kubernetes.io/serviceaccount]
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
{{- end }}
