{{- range $role, $seconds_to_stop := dict "meta" 10 "coordinator" 35 "worker" 70 }}
{{- $own := get $.Values $role }}
{{- $name := print $.Release.Name "-" $role }}
{{- $labels := dict "app.kubernetes.io/name" "varve" "app.kubernetes.io/instance" $.Release.Name
  "app.kubernetes.io/component" $role | toJson }}
{{- $has_tls := and (eq $role "coordinator") $.Values.tlsSecretName }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Replicas must find each other before they can be ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: nodes, port: 7400}
    - {name: metrics, port: 9400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $own.count }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      serviceAccountName: {{ $.Values.serviceAccountName | quote }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      terminationGracePeriodSeconds: {{ $seconds_to_stop }}
      securityContext: {runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: varve
          image: {{ required "set image" $.Values.image | quote }}
          command: [varve]
          args: {{ include "varve.arguments" (dict "root" $ "role" $role) }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
          ports:
            - {name: metrics, containerPort: 9400}
          # A probe of the kind httpGet could not take the token from a Secret. There is no liveness probe, since a
          # restart mends nothing that /health reports.
          readinessProbe:
            periodSeconds: 5
            timeoutSeconds: 4
            exec:
              command:
                - sh
                - -c
                - 'curl -fsSk -H "Authorization: Bearer $(cat /etc/varve/metrics-token)" https://127.0.0.1:9400/health'
          resources: {{ toJson $own.resources }}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/varve}
            - {name: secrets, mountPath: /etc/varve, readOnly: true}
            {{- if $has_tls }}
            - {name: tls, mountPath: /etc/varve-tls, readOnly: true}
            {{- end }}
      volumes:
        - name: secrets
          secret:
            secretName: {{ $.Values.secretName | quote }}
            defaultMode: 0440
            items:
              - {key: secret, path: secret}
              - {key: store-keys, path: store-keys}
              - {key: metrics-token, path: metrics-token}
              {{- if eq $role "coordinator" }}
              - {key: password, path: password}
              {{- end }}
        {{- if $has_tls }}
        - name: tls
          secret: {secretName: {{ $.Values.tlsSecretName | quote }}, defaultMode: 0440}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: {{ $own.disk }}}
{{- end }}
