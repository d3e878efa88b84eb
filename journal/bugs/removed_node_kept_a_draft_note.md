# A removed node kept a draft of a note

A seeded run of nodes that come and go found a file in `control/notes` on a node that had been removed. The node had counted a
call a tenth of a second before it was withdrawn. A draft goes once the log has its note, and the log takes nothing from a withdrawn
node. The wipe knew only of shares and replicas, so the draft stayed, with a token's id, a route and a sealed tenant's name.

The wipe now removes the drafts too. Their counts are lost, as in a power cut, and their lines in the trail say "at least".
Other changes soon moved that seed past the moment, so `test_a_removed_node_keeps_no_draft_of_a_note` pins it.
