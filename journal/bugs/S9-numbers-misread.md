# S9: `max_concurrent: 0.5` meant no cap, and `01200` meant 640

**Found by** a lead from reading the code.

**How it showed.** A fraction where a whole number is wanted lost all after its point. `commitment_kw: 01200` and `--max-concurrent 010` were read as octal. Nothing said so.

**Cause.** The YAML library and the flag library both do that.

**Fix.** Every YAML file now refuses both, and names the line. A name such as `010` is still fine. Every flag for a whole number reads it as decimal.

**Test.** `TestNoNumberIsSilentlyMisread`, `TestAFlagsLeadingZerosDoNotMakeItOctal`.

**Cost.** A file that was misread no longer loads. Most files are parsed twice.
