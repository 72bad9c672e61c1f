# X1004 (open): a small cut runs deeper than a steady one may

**Found by** the comparison of the documents: the changelog of 0.4.0 called small commands as sure as large ones, and the results did not. All figures are from simulated accelerators.

**How it shows.** With no fault, 15 kW on a tenth of Larkspur is held at 1.5 to 1.7 times that, and is outside the scorer's band for 3 to 16 of its 45 s, on three seeds. At a fifth, 30 kW peaks at 46 to 58.
No promise is broken, and status gives the true cut.

**Cause.** A cut aims deep enough that no dip of the traffic's noise takes it under 90% (`marginKW` in `core/allocate/steer.go`). On a small cut that margin takes up most of the band, so the noise passes its top.

**Not tried.** A smaller margin would trade this for cuts that dip short.

**Test.** `TestASmallCutIsSteady` (`lab/virtual`) is expected to fail.
