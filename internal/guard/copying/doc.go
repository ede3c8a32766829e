// Package copying moves a whole copy from one replica to another, for any engine.
//
// A copy is a list of files, cut into blocks of 8 KiB. The receiver ([Taking]) asks for the list a page at a time, and for runs of
// blocks side by side. With each run it sends the hashes of the blocks that it has in those places, from an interrupted copy or
// in its present data. The source ([Source]) reads its own blocks then, and sends those that differ, with a hash of the whole run.
// The receiver stores a run only if what it has put together has that hash.
//
// So every block of a finished copy is one that the present source read after its backup began. Nothing is kept for its position,
// size or time, and a copy needs no record of its own to go on after a restart or from another source: it compares again.
//
// A [window] keeps the link full and its queue short. A [Limiter] holds the copy to its host's limits, a [yielder] slows it
// while its source's commits suffer, and a [compressor] has it compressed where the link is the limit.
//
// Nothing here decides who may be given a copy, or puts one in place. Package catchup does.
package copying
