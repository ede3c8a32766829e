# Two global stores committed terms after a restore at new addresses

**Found** by an outside check, by a model. It was in `92c9a090`. The manual admitted the same of a region that returns before its site is promoted, and of two promoted sites.

**What happened.** A backup of the global store was restored at new addresses while the old members ran, and the agents were restarted one at a time. Both stores gave out locks and committed terms, which breaks P4.

**Why.** Only the move of an empty store told the cells. An agent of another cell took the new store's terms as proof that its own had gone backward, and reopened it above them.

**The fix.** The rule for a store of an earlier era now holds for any epoch (store/superseded.go, and rule 6 of the protocol).
Whoever opens a restored copy at new addresses first tells the cells, as `store reopen` does. The first old agent to hear closes the old store, which shuts the others out too.
The news also travels through the other cells' stores, hosts' copies of the orders, and the agents of other regions. An agent that can't place a later epoch does not reopen its store.
Of two sites' stores, the one with the lower epoch is closed, and the id breaks a tie.

**What the first version missed**, as a tester, a model, found:

- Two stores that shared one address passed for one, and outbid each other even after a promotion. A mark's id now ends with the epoch in which its store was last restored or empty.
  An open store from before that is closed, or only refused if no other addresses are known. Older programs pass the id on unread.
- A cell's store of `92c9a090` refuses the news from another cell's agent, and that was taken for silence. The copy now waits until that cell's own agent has told it.
- `store reopen` through another address of the same store had the agents close it, and then refused it. Whoever makes a move now opens a store that was closed for that move.

**Not taken.** The new store's agent could dial the old addresses and close that store itself. It would then write to addresses that its configuration does not name, and has no keys for an external etcd that was left.
Waiting for every cell would rule out the restore that follows the loss of a region.

**What is left.** Across a partition nothing can tell the old side, which is why a promotion needs the operator's word. Two sites whose stores were opened in the same second [gave out the same terms](two-sites-give-out-the-same-terms.md).
Agents of `92c9a090` leave the old store once their cell is told, but do not close it, and their cells' stores take that news only from an operator or their own agents.

**Cost.** A copy at new addresses opens 4 s later, and more if a cell is silent. An agent may now write `view/global` in another cell's store.

**Tests.** Those of internal/store/superseded_test.go.
