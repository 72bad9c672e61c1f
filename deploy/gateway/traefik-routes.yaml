# Traefik as the gateway in front of Ebbgate's routers. Set the addresses, and run:
#
#   export EBBGATE_GATEWAY_KEY=$(ebbgate keys add edge --role gateway)
#   traefik --entrypoints.web.address=127.0.0.1:8080 --providers.file.filename=traefik-routes.yaml
#
# Traefik would take a file named traefik.yaml for its own static config.
# Add TLS before you listen on a network. The tests in e2e/ run this file as it is.
http:
  routers:
    ebbgate:
      # Clients that resume probe /readyz. A router's /metrics needs no key, so it is not passed on.
      rule: PathPrefix(`/v1/`)
      middlewares: [tenant, gateway-key, unsent]
      service: ebbgate
    ebbgate-ready:
      rule: Path(`/readyz`)
      middlewares: [unsent]
      service: ebbgate

  middlewares:
    # Your own service checks the client's key and quota. With its 200 it sends a header such as
    #   Ebbgate-Tenant: acme; priority=low; may_wait_s=600
    # Traefik puts that in place of any that the client sent, but only because it is listed here.
    tenant:
      forwardAuth:
        address: http://127.0.0.1:9000/check
        authRequestHeaders: [Authorization, X-Api-Key]
        authResponseHeaders: [Ebbgate-Tenant]
    # Never use this without the middleware above: it makes routers believe the header.
    gateway-key:
      headers:
        customRequestHeaders:
          Authorization: 'Bearer {{ env "EBBGATE_GATEWAY_KEY" }}'
          X-Api-Key: ""
    # This repeats only what no router was sent. Do not give it statuses to repeat, or an answer may run twice.
    unsent:
      retry:
        attempts: 3

  services:
    ebbgate:
      loadBalancer:
        servers:
          - url: http://127.0.0.1:8081
          - url: http://127.0.0.1:8082
        # A stopping router takes requests for its --drain-notice, which is 1 s, after it first fails this.
        healthCheck: {path: /readyz, interval: 250ms, timeout: 1s}
