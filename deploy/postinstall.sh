#!/bin/sh
# Makes the user and the directories that the unit expects. It restarts no node, since a cluster's
# nodes must be restarted one at a time, and removing the package leaves the data alone.
set -e
getent passwd strake >/dev/null || useradd --system --home-dir /var/lib/strake --shell /usr/sbin/nologin strake
test -d /etc/strake || install -d -g strake -m 750 /etc/strake
test -d /var/lib/strake || install -d -o strake -g strake -m 750 /var/lib/strake
test ! -d /run/systemd/system || systemctl daemon-reload
