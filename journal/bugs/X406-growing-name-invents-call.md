# A tool's name that grew became two calls

**Found by** the check of the fixes to the request path, on a mock.

**How it showed.** With the tools `read` and `read_file`, an engine sent the name so far under one id. The client got `read({})`, though `read` requires a path, and then the real call.

**Cause.** Two offered names were always taken for two calls, and any call but the last was given `{}`.

**Fix.** A longer name continues a call with no arguments yet, if it has the same id or the shorter tool requires arguments. A tool that requires arguments is never given `{}`: the run fails instead.

**Tests.** `TestANameThatGrowsIsOneCall`, `TestAToolThatNeedsArgumentsIsNeverGivenEmptyOnes`.

**Cost.** An engine that gives all calls one id and index, and streams no arguments for `get` before calling `get_all`, is read as making one call. Nothing tells the two apart.
