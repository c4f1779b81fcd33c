apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # Nodes become ready only by talking to each other, so they need their names before that.
  publishNotReadyAddresses: true
  selector: { app: {{ .Release.Name | quote }} }
  ports:
    - { name: grpc, port: 7400 }
    - { name: http, port: 7401 }
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  flotilla.toml: |
    {{- include "flotilla.config" . | trim | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: {{ .Release.Name | quote }} }
