{{/* The arguments of one role's nodes, as a JSON list. Kubernetes puts the pod's name, address and index in. */}}
{{- define "varve.arguments" -}}
{{- $values := .root.Values -}}
{{- $release := .root.Release.Name -}}
{{- $replicas := list -}}
{{- range until (int $values.meta.count) -}}
  {{- $replicas = append $replicas (printf "%s-meta-%d.%s-meta:7400" $release . $release) -}}
{{- end -}}
{{- $all := list .role "--dir=/var/lib/varve" "--listen=0.0.0.0:7400" (print "--replicas=" (join "," $replicas))
  "--secret-file=/etc/varve/secret" "--store-keys-file=/etc/varve/store-keys"
  (print "--store=" (required "set store.location" $values.store.location))
  (print "--store-endpoint=" (required "set store.endpoint" $values.store.endpoint))
  (print "--store-region=" $values.store.region)
  "--metrics-listen=0.0.0.0:9400" "--metrics-token-file=/etc/varve/metrics-token" -}}
{{- if eq .role "meta" -}}
  {{- $all = concat $all (list "--index=$(POD_INDEX)" (print "--initial-workers=" $values.worker.count)) -}}
{{- else -}}
  {{- $all = concat $all (list "--name=$(POD_NAME)" "--advertise=$(POD_IP)") -}}
{{- end -}}
{{- if eq .role "coordinator" -}}
  {{- $all = concat $all (list "--sql-listen=0.0.0.0:5432" "--admin-password-file=/etc/varve/password") -}}
  {{- if $values.tlsSecretName -}}
    {{- $all = concat $all (list "--tls-cert-file=/etc/varve-tls/tls.crt" "--tls-key-file=/etc/varve-tls/tls.key") -}}
  {{- end -}}
{{- end -}}
{{- concat $all (get $values .role).flags | toJson -}}
{{- end -}}
