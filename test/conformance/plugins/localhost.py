"""A pytest plugin that sends every name under .localhost to loopback, as curl and browsers do by themselves."""

import socket

_resolve = socket.getaddrinfo


def _resolve_locally(host, *args, **kwargs):
    return _resolve("127.0.0.1" if str(host).endswith(".localhost") else host, *args, **kwargs)


socket.getaddrinfo = _resolve_locally
