# A failed renewal of `public_tls` was only logged

**Found by.** The check of the operator's tools, as a lead.

**Cause.** The files were read in a handshake, under its lock, and an error went only to the log. So the old certificate ran out unseen, and a hung disk would have stopped every handshake.

**Fix.** They are read in the background. Status warns while they cannot be read, and in the certificate's last week, or the last tenth of a short life.

**Test.** node `TestRenewedPublicCertificateNeedsNoRestart`. Its first form did the reading itself, and so passed when a node never read again (X1803). It now fails then, and also without the timer or the last week's warning.

**Cost.** None.
