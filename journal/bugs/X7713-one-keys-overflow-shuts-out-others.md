# One API key's overflow shut other keys out of a gate

**Found by** a check of KY5's fix, on mock engines.

**How it showed.** One API key had 100 answers of 2.4 MB running at a gate with 512 MiB. Once they had ended, another's short requests with callers' keys got a 429 from the idle site.

**Cause.** KY5's fix gave the overflow of kept answers one limit for all tenants.

**Fix.** Past that limit, the gate refuses the tenant with the most overflow. Others go on until they hold a quarter of the limit between them. A limit for each tenant would bound nothing, since a gateway can name any number.

**Test.** `TestOneTenantsOverflowShutsOutNoOther` (`gate`), which failed without the fix. It also checks the bound with 1,000 tenants.

**Cost.** Kept answers can take another sixteenth of the gate's memory. Two tenants that both overflow that far still close the gate to all callers' keys until answers expire, since none may be dropped.
