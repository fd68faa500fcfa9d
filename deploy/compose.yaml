# Strake in place of Azurite, for development or CI: UseDevelopmentStorage=true works on this machine.
# `make release` leaves the image under that name. Without --emulator-key the log gives a fresh key.
services:
  strake:
    image: localhost/strake:latest
    command: [up, --racks, "3", --nodes-per-rack, "1", --listen, 0.0.0.0, --emulator-key]
    ports: ["127.0.0.1:10000-10002:10000-10002"]
    volumes: [data:/data]
    healthcheck:
      test: [CMD, /strake, status, --wait, 5s]
      interval: 5s
      start_period: 60s

volumes:
  data:
