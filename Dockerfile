FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
ARG TARGETOS TARGETARCH VERSION
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath \
    -ldflags="-s -w -X github.com/kiwave/kvgate/internal/cli.stampedVersion=$VERSION" -o /image/usr/local/bin/ ./cmd/...
# The authorities are for S3 and for trace collectors.
RUN install -D -m 0644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt && \
    install -d -m 1777 /image/tmp && \
    mkdir /state

FROM scratch
COPY --from=build /image /
COPY --from=build --chown=65532:65532 /state /var/lib/kvgate
ENV PATH=/usr/local/bin
USER 65532:65532
WORKDIR /var/lib/kvgate
ENTRYPOINT ["/usr/local/bin/kvgate"]
CMD ["--help"]
