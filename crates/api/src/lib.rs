//! Cloud Datastore v1 over gRPC and HTTP, and the operator's endpoints.
