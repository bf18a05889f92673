# A quota admitted one of an action's concurrent first calls and refused the other

- **Found by** the model-run test of the SDK. With `max_calls_per_second`, about a third of the actions had one call served and one refused.
- **Cause:** only a refusal marked as shedding waited for the decisions on the action's other first calls.
- **Fix:** once its retries are used up, any `overloaded` refusal of an action's first frame takes that path. It is sent again if a concurrent call was admitted, and otherwise refuses the action for 100 ms.
- **Test:** `TestQuotaAdmitsOrRefusesConcurrentFirstCallsTogether`.
- **Cost:** such a refusal waits for the action's other first calls. Not measured.
