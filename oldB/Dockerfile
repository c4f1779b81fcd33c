# docker build --tag flotilla .        deploy/README.md says how to run it.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
# The caches spare later builds from compiling the dependencies again.
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/src/target \
    cargo build --release --locked --package flotilla && cp target/release/flotilla /flotilla

FROM debian:bookworm-slim
COPY --from=build /flotilla /usr/local/bin/
RUN install --directory --owner 7400 --group 7400 /data
USER 7400:7400
WORKDIR /data
VOLUME /data
EXPOSE 7400 7401
ENTRYPOINT ["flotilla"]
CMD ["--help"]
