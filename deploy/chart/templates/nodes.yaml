{{- $region := required "set `region`, as given to `quorate cluster init`" .Values.region }}
{{- $service := .Values.service | default $region }}
{{- $labels := dict "app.kubernetes.io/name" "quorate" "app.kubernetes.io/instance" .Release.Name | toJson }}
apiVersion: v1
kind: Service
metadata: { name: {{ $service }}, labels: {{ $labels }} }
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - { name: client, port: {{ .Values.ports.client }} }
    - { name: peer, port: {{ .Values.ports.peer }} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ $region }}, labels: {{ $labels }} }
spec:
  maxUnavailable: 1
  selector: { matchLabels: {{ $labels }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $region }}, labels: {{ $labels }} }
spec:
  serviceName: {{ $service }}
  replicas: {{ .Values.nodes }}
  ordinals: { start: 1 }
  # No founder is ready before all of them run.
  podManagementPolicy: Parallel
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      # A node gives 15 s of notice, and then needs up to 10 s.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 999
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: {{ $labels }} }
      containers:
        - name: node
          image: {{ required "set `image` to one that was built from the Dockerfile" .Values.image | quote }}
          command:
            - sh
            - -ec
            # A node's file names its data, certificates and indexes relative to itself.
            - |
              cd /run/quorate
              ln -sfn /var/lib/quorate data
              ln -sfn /etc/quorate certs
              ln -sf /etc/quorate/* .
              printf '%s\n' "$SETTINGS" | cat - "/etc/quorate/$POD.toml" > node.toml
              exec quorate node --config /run/quorate/node.toml --log-json
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            {{- $settings := .Values.settings }}
            {{- $resources := default dict .Values.resources }}
            {{- if and (dig "requests" "memory" "" $resources) (not (dig "limits" "memory" "" $resources)) (not (contains "memory_mib" $settings)) }}
            - { name: MEMORY_MIB, valueFrom: { resourceFieldRef: { resource: requests.memory, divisor: 1Mi } } }
            {{- $settings = print "memory_mib = $(MEMORY_MIB)\n" $settings }}
            {{- end }}
            {{- if .Values.counter.durable }}
            {{- $settings = print "durable_counter_dir = '/var/lib/quorate-counter'\n" $settings }}
            {{- end }}
            - { name: SETTINGS, value: {{ quote $settings }} }
            # The secret may get these files while the pod runs.
            - { name: QUORATE_BACKUP_KEY_FILE, value: /etc/quorate/backup.key }
            - { name: QUORATE_BACKUP_CREDENTIALS_FILE, value: /etc/quorate/backup.env }
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - { name: client, containerPort: {{ .Values.ports.client }} }
            - { name: peer, containerPort: {{ .Values.ports.peer }} }
          # The next pod has an empty /dev/shm, so this stop is a reboot.
          lifecycle: { preStop: { exec: { command: [sh, -c, kill -s PWR 1] } } }
          readinessProbe: { httpGet: { path: /readyz, port: client }, periodSeconds: 2, timeoutSeconds: 2 }
          # A restart helps neither a node that recovers nor one that has no majority, and both pass this.
          livenessProbe: { httpGet: { path: /livez, port: client }, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6 }
          resources: {{ toJson .Values.resources }}
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/quorate }
            - { name: counter, mountPath: /var/lib/quorate-counter }
            - { name: files, mountPath: /etc/quorate, readOnly: true }
            - { name: run, mountPath: /run/quorate }
      volumes:
        - { name: files, secret: { secretName: {{ .Values.secret | default $region }}, defaultMode: 288 } }
        - { name: run, emptyDir: { medium: Memory } }
  volumeClaimTemplates:
    {{- range $name, $volume := pick .Values "data" "counter" }}
    - metadata: { name: {{ $name }} }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ $volume.size }} } }
        {{- with $volume.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
    {{- end }}
