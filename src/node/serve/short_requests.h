// The requests that a node answers at once with one response. transfer/jobs/node_request.h has the asking
// side.
#pragma once

#include "node/store.h"
#include "node/traffic.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

// The replica is dropped if its manifest turns out to be damaged.
// OK if the node has a lease for the version, and otherwise the refusal. See Leases for when to ask.
wire::Answer CheckLease(Store& store, const Version& version, Time now);

// Without a lease, the manifest comes with NO_LEASE.
wire::Message AnswerGetManifest(Store& store, Traffic& traffic, const Version& version, Time now);

// Whether this node has the version, in any stage or as a relay, under a name that `grant` does not open.
bool IsOfAnotherNamespace(Store& store, const Version& version, const access::Grant& grant);

wire::Message AnswerKeeping(Store& store, const wire::Order& order);  // To locate, pin or prefetch.
wire::Message AnswerIdentify(Incarnation incarnation);

wire::Message AnswerWillKeep(Store& store, const wire::WillKeep& question);

// OK shows the writer that the replica was never published, and now never will be.
wire::Message AnswerWithdraw(Store& store, const Version& version);

// A reader found a part wrong. The copy is dropped if the fault lies in this node's memory.
wire::Message AnswerRecheck(Store& store, Traffic& traffic, const wire::Recheck& recheck);

}  // namespace rangewell::node
