# One stray reading of a broken meter moved the model for good

- **Found by:** the check of clients and connectors.
- **How it showed:** With a Modbus register's words swapped, about one float in 150 was possible. `power_kw` then stayed at 3.9 or 0.4 times the truth.
- **Cause:** Until the meter had fixed the floor, any one reading set it, and nothing put the config's back.
- **Fix:** After nonsense, a meter must give one level twice. A lone reading that nonsense follows is dropped.
- **Test:** `TestOnePossibleReadingAmongNonsenseMovesNothingForLong`.
- **Cost:** A meter that has been mended is believed one reading later. A stray that is the very first reading counts until the next.
