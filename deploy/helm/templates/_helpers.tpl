{{/* A StatefulSet's name. It takes the release and the zone's entry. */}}
{{- define "flotilla.set" -}}
{{ list (index . 0).Name (index . 1).name | compact | join "-" }}
{{- end }}

{{/* The first pod of each zone, or the first three of an only zone. They stay the same as zones grow. */}}
{{- define "flotilla.seeds" -}}
{{- $seeds := list }}
{{- range $zone := .Values.zones }}
{{- range until (min $zone.replicas (ternary 3 1 (eq (len $.Values.zones) 1)) | int) }}
{{- $set := include "flotilla.set" (list $.Release $zone) }}
{{- $seeds = append $seeds (printf "%s-%d.%s.$(NAMESPACE).svc:7400" $set . $.Release.Name) }}
{{- end }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{- define "flotilla.config" -}}
{{- if .Values.diskNeverRestored }}disk_never_restored = true
{{ end }}
{{- .Values.config }}
{{- end }}
