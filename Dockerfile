#   docker build --build-arg QUORATE_COMMIT=$(git rev-parse --short=12 HEAD) --build-arg QUORATE_COMMITS=$(git rev-list --count HEAD) -t quorate .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
ARG QUORATE_COMMIT
ARG QUORATE_COMMITS
RUN make fast

FROM debian:bookworm-slim
# A backup to S3 needs certificate authorities.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/*
RUN useradd --system --uid 999 --user-group --create-home --home-dir /var/lib/quorate quorate
COPY --from=build /source/target/fast/quorate /usr/local/bin/
USER 999
WORKDIR /var/lib/quorate
EXPOSE 8081 9081
ENTRYPOINT ["quorate"]
CMD ["--help"]
