{{- range .Values.zones }}
{{- $labels := dict "app" $.Release.Name }}
{{- with .name }}{{ $_ := set $labels "flotilla/zone" . }}{{ end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "flotilla.set" (list $.Release .) }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ .replicas }}
  # The first pod cannot become ready alone.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
      # A node reads its configuration only when it starts.
      annotations: { flotilla/config: {{ include "flotilla.config" $ | sha256sum | quote }} }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ $.Values.terminationGracePeriodSeconds | int64 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        # By default every mount visits every file.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      {{- with .zone }}
      nodeSelector: {{ dict $.Values.zoneLabel . | toJson }}
      {{- end }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: {{ $.Release.Name | quote }} }
      containers:
        - name: flotilla
          image: {{ $.Values.image | quote }}
          args:
            - node
            - --data-dir=/data/node
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7401
            # This is the node's identity: the pod's name, which lasts, and never its IP address.
            - --advertise=$(POD).{{ $.Release.Name }}.$(NAMESPACE).svc:7400
            - --join={{ include "flotilla.seeds" $ }}
            {{- with .name }}
            - --rack={{ . }}
            {{- end }}
            {{- if .newRack }}
            - --new-rack
            {{- end }}
            - --config=/etc/flotilla/flotilla.toml
            - --certs=/certs
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: FLOTILLA_LOG_FORMAT, value: json }
            - { name: RUNTIME_DIRECTORY, value: /run/flotilla }
          ports:
            - { name: grpc, containerPort: 7400 }
            - { name: http, containerPort: 7401 }
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
          lifecycle:
            # A node is ready before it has caught up, so the next pod waits here until it may stop.
            # Pods of several zones may all hear yes. At the SIGTERM that follows, they take turns.
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    stoppable() (
                      exec 3<>/dev/tcp/127.0.0.1/7401 && printf 'GET /stoppable HTTP/1.0\r\n\r\n' >&3 &&
                        read -r _ code _ <&3 && [ "$code" = 200 ]
                    )
                    until stoppable; do sleep 2; done
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: stamp, mountPath: /run/flotilla }
            - { name: cache, mountPath: /var/tmp }
            - { name: config, mountPath: /etc/flotilla, readOnly: true }
            - { name: certs, mountPath: /certs, readOnly: true }
      volumes:
        # A tmpfs that outlives the container, so that a crash is not taken for a reboot.
        - { name: stamp, emptyDir: { medium: Memory, sizeLimit: 16Mi } }
        - { name: config, configMap: { name: {{ $.Release.Name | quote }} } }
        - { name: certs, secret: { secretName: {{ $.Values.certsSecret | quote }}, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ $.Values.storage.size | quote }} }
    # Records which cluster the pod is in. It must outlast both the pod and a lost data volume.
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: 1Gi }
{{- end }}
