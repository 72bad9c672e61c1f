# X9102: a gateway's new key split a tenant's pin

**Found by** reading the fix of [X8201](X8201-gateways-users-shared-their-residency.md), and then shown in a test.

**How it showed.** One tenant had two values of `Ebbgate-Caller`, under its gateway's old and new keys. So a pin under the new key did not reach sessions that were last answered under the old.

**Cause.** The id was a hash of the gateway's secret and the tenant's name.

**Fix.** A tenant's id is a hash of its name alone.

**Test.** `TestATenantIsOneCallerUnderEachKeyOfItsGateway` was seen to fail without it.

**Cost.** A user who can guess its own tenant's name can confirm that guess. Equal names at two gateways share their pins in one client, which only narrows them.

**Limit.** A gateway that gives its users ordinary API keys names no tenant, so nothing links a user's old key to its new one.
