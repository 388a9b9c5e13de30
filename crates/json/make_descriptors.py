"""Writes datastore.fds, the descriptors of Datastore's public API, from the package google-cloud-datastore (Apache 2.0)."""

from pathlib import Path

from google.cloud.datastore_admin_v1 import CreateIndexRequest
from google.cloud.datastore_v1 import CommitRequest
from google.longrunning.operations_pb2 import Operation
from google.protobuf.descriptor import FileDescriptor
from google.protobuf.descriptor_pb2 import FileDescriptorSet


def add(file: FileDescriptor, files: FileDescriptorSet) -> None:
    if all(other.name != file.name for other in files.file):
        for dependency in file.dependencies:
            add(dependency, files)
        file.CopyToProto(files.file.add())


if __name__ == "__main__":
    descriptors = FileDescriptorSet()
    for message in (CommitRequest.pb(), CreateIndexRequest.pb(), Operation):
        add(message.DESCRIPTOR.file, descriptors)
    Path(__file__).with_name("datastore.fds").write_bytes(descriptors.SerializeToString())
