# A repeated post was dropped while a build was leased

- **Found by** a tester (a model), with the script `repost_during_build`.
- **How it showed.** A ticket gained a reply, and its summary was posted again. The post said `stored`, and no build read
  the reply.
- **Cause.** A build was due already, so the post changed nothing, and the result of the older lease ended the job.
- **Fix.** If a parent record is newer at the post than what the lease read, the result is stored and another build is
  queued. Ending the lease instead would leave a busy ticket with no summary at all.
- **Test.** `test_the_same_post_during_a_build_gets_another_for_what_was_appended`.
  `test_only_changed_text_voids_a_result` had relied on the dropped post, and now posts before its parent changes.
- **Cost.** One more build, also if only `meta` changed, as with a post at any other time. The first shard cannot tell
  that from an append on another.
