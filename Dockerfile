# docker build --tag REGISTRY/ebbgate:VERSION .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /ebbgate ./cmd/ebbgate

# The binary is static, and has its own time zones. It needs only the public authorities, for a meter or a grid server over HTTPS.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /ebbgate /usr/local/bin/ebbgate
ENV EBBGATE_CONFIG=/etc/ebbgate/ebbgate.yaml
USER 65532:65532
EXPOSE 7400 7401 7402 7410 7411 8080
ENTRYPOINT ["/usr/local/bin/ebbgate"]
