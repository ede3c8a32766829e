{{- /* These changes would leave the nodes' data behind, or end every node's pod at once. */ -}}
{{- $fixed := dict "engine" .Values.engine "nodes.dataDir" .Values.nodes.dataDir "nodes.staticPodDir" .Values.nodes.staticPodDir "nodes.zoneLabel" .Values.nodes.zoneLabel }}
{{- with lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-fixed" .Release.Name) }}
{{- range $key, $was := .data }}
{{- if ne $was (get $fixed $key) }}
{{- fail (printf "%s is %q, and can't be changed: give that value again" $key $was) }}
{{- end }}
{{- end }}
{{- end }}
{{- $fleet := include "fleetFile" . | fromYaml }}
{{- if not $fleet.groups }}
{{- fail (printf "fleet must be the text of a fleet file that has groups. %s" ($fleet.Error | default "")) }}
{{- end }}
{{- range $fleet.groups }}
{{- if ne (.engine | default "") $.Values.engine }}
{{- fail (printf "the group %s needs `engine: %s`, which is the chart's engine" .name $.Values.engine) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-fixed
  annotations: {helm.sh/resource-policy: keep}
data: {{ toJson $fixed }}
