{{- $postgres := eq .Values.engine "postgres" }}
{{- $first := ternary 5432 3306 $postgres }}
{{- $ports := ternary 1 (include "shardCount" . | int) $postgres }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.gateway.serviceType }}
  sessionAffinity: {{ .Values.gateway.sessionAffinity }}
  selector: {{ include "labels" (list . "gateway") | nindent 4 }}
  ports:
  {{- range until $ports }}
  - {name: {{ ternary "postgres" (printf "s%04d" (add1 .)) $postgres }}, port: {{ add $first . }}}
  {{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.replicas }}
  # The nodes need a moment to send clients to a new gateway. Until then no old one stops, and `helm --wait` does not return.
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector:
    matchLabels: {{ include "labels" (list . "gateway") | nindent 6 }}
  template:
    metadata:
      labels: {{ include "labels" (list . "gateway") | nindent 8 }}
    spec:
      {{- include "podSecurity" . | nindent 6 }}
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.gateway.nodeSelector }}
      tolerations: {{ toJson .Values.gateway.tolerations }}
      terminationGracePeriodSeconds: {{ add .Values.gateway.lingerSeconds 30 }}
      topologySpreadConstraints:
      - maxSkew: 1
        topologyKey: {{ .Values.nodes.zoneLabel }}
        whenUnsatisfiable: ScheduleAnyway
        matchLabelKeys: [pod-template-hash]
        labelSelector:
          matchLabels: {{ include "labels" (list . "gateway") | nindent 12 }}
      volumes:
      - {name: bundle, secret: {secretName: {{ .Release.Name }}-gateway, defaultMode: 0440}}
      - {name: learned, emptyDir: {medium: Memory}}
      containers:
      - name: gateway
        image: {{ include "image" . | quote }}
        {{- include "containerSecurity" . | nindent 8 }}
        {{- if $postgres }}
        command: [cellmend-postgres, gateway, --name, gateway, --listen, ":5432", --http, ":7406"]
        readinessProbe: {httpGet: {port: 7406, path: /healthz}, periodSeconds: 2}
        {{- else }}
        command:
        - cellmend-mysql
        - gateway
        # A name that outlasts the pod, so that `cellmend status` does not count each one that has gone as down.
        - --name=gateway
        {{- range until $ports }}
        - {{ printf "s%04d=:%d" (add1 .) (add $first .) }}
        {{- end }}
        readinessProbe: {tcpSocket: {port: {{ $first }}}, periodSeconds: 2}
        {{- end }}
        env:
        - {name: CELLMEND_CONFIG, value: /etc/cellmend/cellmend.yaml}
        lifecycle:
          preStop:
            exec:
              command: [cellmend-kube, linger, --for, {{ printf "%ds" (int .Values.gateway.lingerSeconds) }}, --first-port, {{ quote $first }}, --last-port, {{ add $first $ports -1 | quote }}]
        resources: {{ toJson .Values.gateway.resources }}
        volumeMounts:
        # The Secret has no folders. A new configuration comes by publication, and new certificates through the second mount.
        - {name: bundle, mountPath: /etc/cellmend/cellmend.yaml, subPath: cellmend.yaml}
        - {name: bundle, mountPath: /etc/cellmend/certs}
        - {name: learned, mountPath: /etc/cellmend/certs/{{ ternary "gateway" "client" $postgres }}.d}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ include "labels" (list . "gateway") | nindent 6 }}
