# `ebbgate certs` replaced the certificate of another role

**Found by.** The check of the operator's tools, as a lead.

**Cause.** A file is named after its node, so a router on a controller's host silently took the controller's `NAME.pem`.

**Fix.** It refuses, before it issues any.

**Test.** cli `TestCertsReplacesNoCertificateOfAnotherRole`.

**Cost.** To change a name's role, remove its file first.
