# The console omitted what an operator needs for a decision

Found by an independent tester (a model) in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| No attention for a flood whose limits were revoked | The list did not count unlimited entries | It does while the new field `flooded` is true |
| Two revoked leases looked alike, and approving the closed incident's reported success | Rows lacked the incident, and approvals ignored closes | Rows name it. Such a lease has no button, and the API answers 409 |
| The approval dialog omitted the classes' rates | It had its own text | It uses the table's, and names the other affected links |
| The focus fell to the page | The focused element was removed | Its card takes the focus, and the audit filter stays in the document |
| A dialog stayed open after Back | Nothing closed it | It closes on navigation |

**Test.** `test_lists_and_dialogs_support_a_decision`, `ApprovalTest.RevokedLeaseOfClosedIncidentCannotBeApproved`.
