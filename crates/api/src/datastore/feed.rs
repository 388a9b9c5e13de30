//! The feed of all changes, which a `ScanGroups` request asks for.

use prost::Message as _;
use quorate_call::failed_harmlessly;
use quorate_call::message::Message;
use quorate_call::scan::Feed;
use quorate_entity::put_bytes;
use quorate_entity::scan::ScanGroupsResponse;
use quorate_node::FeedError;
use quorate_protocol::version::Feature;
use tonic::Status;

use super::Call;

impl Call<'_> {
    pub(super) async fn feed(&self, Feed { selection, range, position }: Feed) -> Result<Message, Status> {
        if !self.node.map().allows(Feature::Feed) {
            return Err(Status::failed_precondition(
                "the feed needs a cluster at version 14. Run `quorate cluster upgrade`.",
            ));
        }
        let time = self.node.stamp_to_use(self.deadline).await.map_err(failed_harmlessly)?.surely_passed();
        let paging = self.router.changes(selection, range, &position, time, self.deadline);
        let (groups, rest) = paging.await.map_err(|error| match error {
            FeedError::BadPosition(_) => Status::invalid_argument(error.to_string()),
            FeedError::OtherCluster | FeedError::Salvaged(_) => Status::out_of_range(error.to_string()),
            FeedError::Failed(error) => failed_harmlessly(error),
        })?;
        let (rest, mut response) = (rest.encode_to_vec(), Vec::new());
        let parts = Vec::from_iter(groups.iter().map(|it| &it[..]).chain([&rest[..]]));
        put_bytes(&mut response, ScanGroupsResponse::FEED_FIELD, &parts);
        Ok(Message::copied(&response))
    }
}
