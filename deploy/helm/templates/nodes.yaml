{{- /* All pods of one StatefulSet would mount the same Secrets, and a node may have only its own key. */}}
{{- $values := .Values }}
{{- $scheme := ternary "HTTPS" "HTTP" $values.tls }}
{{- range $values.nodes }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
  labels: {app.kubernetes.io/name: efface}
spec:
  serviceName: efface
  replicas: 1
  # Otherwise a change of the chart would restart every node at once. restart.yaml has them take turns.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: efface, app.kubernetes.io/instance: {{ .name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: efface, app.kubernetes.io/instance: {{ .name }}}
      annotations: {{ toJson $values.podAnnotations }}
    spec:
      terminationGracePeriodSeconds: 40
      enableServiceLinks: false
      automountServiceAccountToken: false
      serviceAccountName: {{ quote $values.serviceAccountName }}
      imagePullSecrets: {{ toJson $values.imagePullSecrets }}
      tolerations: {{ toJson $values.tolerations }}
      nodeSelector: {{ toJson (merge (ternary (dict) (dict "topology.kubernetes.io/zone" .zone) (empty .zone)) $values.nodeSelector) }}
      {{- if $values.oneNodePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: efface}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7700
        runAsGroup: 7700
        fsGroup: 7700
        # A change of every file's mode would make a recovery bundle look like a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: efface
          image: {{ required "image is required: build it from deploy/Containerfile" $values.image | quote }}
          ports:
            - {name: api, containerPort: {{ .port }}}
          env: {{ toJson $values.env }}
          envFrom: {{ toJson $values.envFrom }}
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # A node listens only once it has heard from its peers, which may take long to be scheduled.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 720
          # A node restarts its own stuck processes, so this is the last resort.
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 30
            timeoutSeconds: 10
            failureThreshold: 10
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: node, mountPath: /etc/efface/node, readOnly: true}
            - {name: data, mountPath: /var/lib/efface}
            - {name: tmp, mountPath: /tmp}
            {{- if $values.sharedClaim }}
            - {name: shared, mountPath: /srv/efface}
            {{- end }}
            {{- range $values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: node
          secret: {secretName: {{ .name }}, defaultMode: 288} # 0440
        - name: tmp
          emptyDir: {medium: Memory}
        {{- if $values.sharedClaim }}
        - name: shared
          persistentVolumeClaim: {claimName: {{ quote $values.sharedClaim }}}
        {{- end }}
        {{- range $values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $values.storage.size }}}
{{- end }}
