// Package proxies puts the configurations of deploy/ in front of a real cluster. `make test-proxies` runs it, with haproxy and nginx from PATH.
package proxies
