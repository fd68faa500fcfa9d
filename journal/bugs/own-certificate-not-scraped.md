# own-certificate-not-scraped: with an operator's certificate for clients, no front-end could be scraped

## How it showed

A cluster was made with `--https-cert`, and scraped as `deploy/prometheus.yml` says. The coordinators answered, and every front-end failed verification. `strake init` also told clients to trust an authority that they would not be shown. In the chart, `tls.httpsSecret` did the same to the PodMonitor, which was reported as chart-metrics-refused.

Two independent tests of deployment showed it, the first in 3 runs of 3.

## Cause

The admin port showed the clients' certificate, which only front-ends have.

## Fix

A front-end now keeps the cluster's certificate beside the operator's. `strake init` writes a setting by which the admin port shows only the cluster's. Without the setting, it shows the cluster's to a caller that names a host which the operator's lacks, and the chart's PodMonitor names `localhost`.

| option | why not |
| --- | --- |
| Always show the cluster's certificate there. | A balancer that checks `/readyz` under the operator's root would take each upgraded front-end for dead, and in the end all of them. |
| Have the chart write the setting too. | An old pod that restarts amid an upgrade reads the new configuration, and would refuse it. |
| Go only by the name that the caller gives. | A scraper that dials an address gives none, and neither does HAProxy. |

## Tests

`TestWhichCertificateTheAdminPortShows` and `TestTheOperatorsOwnCertificate`.

## Cost

There is one more setting. Such front-ends now have their short-lived certificate renewed too. A cluster from an earlier `strake init` needs the setting, or `server_name: localhost` in its scraper. The chart with both `tls.ownAuthority` and `tls.httpsSecret` needs one root for the two.
