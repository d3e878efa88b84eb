# The same post again took a summary away

- **Found by** a tester (a model), with the script `repeated_post_drops_summary`.
- **How it showed.** After a change of a parent's `meta`, a repeated post with a recipe and no content made the summary 404
  until a worker ran.
- **Cause.** Any new version of a parent made the post count as a new one, which has no content.
- **Fix.** It is a repeat, so the content stays. `states.posted_again` queues a rebuild, since the parent may have gained
  chunks.
- **Test.** `test_the_same_post_again_keeps_a_summary_until_it_is_rebuilt`
- **Cost.** None.
