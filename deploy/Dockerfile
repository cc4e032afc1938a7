# From the repository root: docker build -f deploy/Dockerfile -t liverelay .
# For the image of the ingest and egress servers, which has ffmpeg, use: --target ingest -t liverelay-ingest
# The build command was run outside a container. The image was not built with a Docker engine.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH VERSION
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath \
      -ldflags "-s -w -X $(go list -m)/internal/node/version.release=$VERSION" -o /out/liverelay ./cmd/liverelay \
    && mkdir /out/state

FROM debian:12-slim AS ingest
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists
COPY --from=build /out/liverelay /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/liverelay"]

FROM scratch
# For tokens.jwks_url.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/liverelay /usr/local/bin/
# A new named volume takes the owner of its mount point.
COPY --from=build --chown=65532:65532 /out/state /var/lib/liverelay
COPY --from=build --chown=65532:65532 /out/state /keys
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/liverelay"]
