{{- with .Values.application }}
{{- if .image }}
{{- $labels := dict "app.kubernetes.io/name" "quorate-application" "app.kubernetes.io/instance" $.Release.Name | toJson }}
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ $.Release.Name }}-application, labels: {{ $labels }} }
spec:
  replicas: {{ .replicas }}
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      securityContext: { fsGroup: 999 }
      # As an init container that keeps running, the gateway starts before the application and stops after it.
      initContainers:
        - name: gateway
          restartPolicy: Always
          image: {{ quote $.Values.image }}
          command:
            - quorate
            - gateway
            - --nodes={{ required "set `application.nodes` to some nodes' client addresses" (join "," .nodes) }}
            - --region={{ $.Values.region }}
            - --ca=/etc/quorate/ca.pem
            - --token-file=/etc/quorate/token
            - --list=/run/quorate/commits
            - --listen=127.0.0.1:{{ .gateway.port }}
            - --log-json
          resources: {{ toJson .gateway.resources }}
          # It listens only on loopback, which the kubelet's own probes cannot reach.
          startupProbe: { exec: { command: [bash, -c, ": </dev/tcp/127.0.0.1/{{ .gateway.port }}"] }, periodSeconds: 1, failureThreshold: 60 }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: files, mountPath: /etc/quorate, readOnly: true }
            - { name: run, mountPath: /run/quorate }
      containers:
        - name: application
          image: {{ quote .image }}
          env:
            - { name: DATASTORE_EMULATOR_HOST, value: "127.0.0.1:{{ .gateway.port }}" }
      volumes:
        - { name: files, secret: { secretName: {{ required "set `application.secret`" .secret }}, defaultMode: 288 } }
        # The commit list must outlive a restart of the gateway's container.
        - { name: run, emptyDir: { medium: Memory } }
{{- end }}
{{- end }}
