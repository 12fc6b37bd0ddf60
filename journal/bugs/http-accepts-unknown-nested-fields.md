# Unknown nested fields were accepted

**Found by** the independent test of clients.

**How it showed.** A misspelt field in `owner`, or in a diff's `paths`, got 200.

**Cause.** Only the outer types refused them.

**Fix.** `Owner` refuses them. A path is flattened into other types and so cannot, and the list of a diff is read by a strict copy.

**Cost.** None.

**Test.** `test_an_unknown_nested_field_is_refused` in `scenarios/clients/test_client_details.py`.
