#pragma once

#include "sim/world.h"

namespace varve::sim {

// Each runs clients through a time of faults and heals them. Then requests must succeed again, and the store must come
// to hold exactly the files of the current version. The oracle checks every answer all along.

// Every kind of fault, on any number of nodes at once.
void RunChaos(World& world);
// The same, while tables are also restored, cloned and undropped, and so share files.
void RunRepairs(World& world);
// It has the same repairs, and tags that are made and dropped as their versions expire.
void RunTags(World& world);
// It has repairs too, and a clone that several users change and publish at once.
void RunPublishing(World& world);
// Anything happens to one replica of three: no request may fail, and no read be slow.
void RunOneReplicaDown(World& world);
// The store comes and goes: no read may fail or be slow, and no lease close.
void RunStoreOutages(World& world);
// Amid faults, another replica set starts on the same store by mistake, and later takes over.
void RunTakeover(World& world);
// Others take over from replicas that are cut off from the store, paused or stopped, and that clients go on asking.
void RunCutOff(World& world);
// The same, but the new replicas have the old ones' addresses.
void RunSameAddresses(World& world);
// Replicas that can leave no witness are replaced under their addresses. The new ones lose the store, and the old ones
// start again without a flag. Clients go on asking both.
void RunDoubledAddresses(World& world);

// Without faults, a version is refused after its window ends, and within two collection intervals of that.
void RunExpiry(World& world);

}  // namespace varve::sim
