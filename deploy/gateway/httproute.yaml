# Ebbgate's routers as a backend of a Gateway named edge, for a Helm release named ebbgate.
# This was run on Traefik 3.7.1 with Gateway API 1.5.1. Another gateway needs its own external authorization in place of the Middleware.
apiVersion: gateway.networking.k8s.io/v1
kind: HTTPRoute
metadata:
  name: ebbgate
spec:
  parentRefs:
    - name: edge
  rules:
    - matches:
        - path: {type: PathPrefix, value: /v1}
      filters:
        - type: ExtensionRef
          extensionRef: {group: traefik.io, kind: Middleware, name: ebbgate-tenant}
      backendRefs:
        - {name: ebbgate-router, port: 8080}
      timeouts:
        request: 0s # an answer may take any time
    # Clients that resume probe /readyz. A router's /metrics needs no key, so it is not passed on.
    - matches:
        - path: {type: Exact, value: /readyz}
      backendRefs:
        - {name: ebbgate-router, port: 8080}
---
# Your own service checks the client's key and quota. With its 200 it sends these two, so the gateway's key is in no route:
#   Ebbgate-Tenant: acme; priority=low; may_wait_s=600
#   Authorization: Bearer THE-GATEWAYS-KEY
# Traefik puts them in place of any that the client sent, but only because they are listed here.
apiVersion: traefik.io/v1alpha1
kind: Middleware
metadata:
  name: ebbgate-tenant
spec:
  forwardAuth:
    address: http://your-key-service:9000/check
    authRequestHeaders: [Authorization, X-Api-Key]
    authResponseHeaders: [Ebbgate-Tenant, Authorization, X-Api-Key]
