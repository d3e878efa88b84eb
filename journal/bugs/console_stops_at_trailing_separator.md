# A separator after each address stopped a pasted list

**Found by** a tester (a model), in a browser.

**How it showed.** It was refused one line at a time.

**Cause.** An address with a `;` or `,` counts as a list of people.

**Fix.** The form drops the separator after a person's address. Any other id may really end in one, so there the preview
only points it out.

**Test.** `test_a_separator_is_dropped_after_an_address_and_pointed_out_after_another_id`.

**Cost.** An address that is stored with such a separator is now reached from the console only if the preview offers it
as near. The command line takes it as typed.
