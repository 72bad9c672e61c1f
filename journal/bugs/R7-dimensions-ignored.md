# An embedding's `dimensions` was silently ignored

**Found by** a check on real llama.cpp.

**How it showed.** The vectors had the model's full length, with a 200.

**Cause.** llama.cpp does not read the field.

**Fix.** The gate measures the first vector, on any engine, and gives a 400 that names the field. Cutting it there would be right only for a model that was trained for that.

**Test.** `TestDimensionsThatAnEngineIgnoresAreRejected`.

**Cost.** The engine has done the work by then. A program that sent a wrong `dimensions` to such an engine must leave it out.
