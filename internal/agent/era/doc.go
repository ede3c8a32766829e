// Package era fences a region that returns after a site was promoted in its place (docs/protocol.md, rule 7).
//
// Such a region can be whole in itself, with its own primaries, followers, agents and global store, so nothing there
// has a reason to ask the site. The news therefore travels in two ways, either of which is enough:
//
//   - Each agent asks an agent of every other region about its global store. If that is ahead of its own, it
//     refuses the store and takes the new records. This reaches replicas that the site has never heard of.
//   - The site's agents show the record to each member of the old cohort. This needs no agent in the old region.
//
// No promise rests on how soon that happens, since the operator has attested that the region is closed to clients.
// A fleet that has no regions sends nothing. All of it runs with the agent's turn.
package era
