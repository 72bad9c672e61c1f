# The dashboard's test clicked where a button had been

**Found by** running the end-to-end tests on overloaded cores: `TestTheDashboardDoesOnlyWhatItShowed` once saw no dialog after it had clicked Cancel on a new command.

**Cause.** A command's row and the notices above it come from two polls. The button was measured to move 43 pixels, up to 0.4 s after it appeared, and Review moves 9 as its forecast arrives.
The browser's driver measures a button's place, and clicks there a few calls later. That this click fell in between is inferred, not recorded.

**Fix.** The tests still wait until a pointer could reach the button, and then press it with Enter.

**Cost.** They no longer send real mouse clicks. An operator can miss in the same way, but every change needs a confirmation that names its command.
