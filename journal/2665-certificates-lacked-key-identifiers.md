# Certificates lacked key identifiers

An outside test found that a client with the checks of Python 3.13 refused every server. RFC 5280 demands an identifier of the authority's key, in its own certificate and in each that it issues. All deployments' authorities also had one name, and some clients try only the first of a name.

Certificates now have both identifiers, and a new authority has a random part in its name. An existing one is signed again with its name, key and dates, so processes and clients with either file trust the same certificates. It gets a name of its own at the next rotation. There is no other cost.

`CertificateAuthorityTest` failed without the fix.
