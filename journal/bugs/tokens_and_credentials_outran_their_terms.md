# Four gaps in tokens' expiry and in a bucket's credentials

All were found by reading the promises against the code, and each has a test.

| Gap | Cure |
| --- | --- |
| An admin whose token expires could add a custodian, whose token never did. | That token takes the admin's expiry, as any other does. |
| Such an admin's `token rotate` swapped a lasting token for one that expires, and did not say so. | It needs `--expires-at`. |
| A refusal that quoted the session's token was passed on in the error, as a mock showed. | An error ends with the refusal's `Message`. |
| A general `AWS_ACCESS_KEY_ID` won over a mirror's own file or role at the same endpoint. | A bucket's own source hides the general ones. |
