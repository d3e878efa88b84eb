# The same post with text left its job set aside

- **Found by** a tester (a model), with the script `repost_stays_set_aside`.
- **How it showed.** An artifact's embedding was set aside. A new post was `stored`, and queued nothing.
- **Cause.** Only a post with no content looked at what was set aside.
- **Fix.** Every repeat goes through `states.posted_again`.
- **Test.** `test_the_same_post_with_text_queues_what_is_set_aside`
- **Cost.** None.
