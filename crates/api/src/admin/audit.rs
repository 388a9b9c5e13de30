//! The log of admins' commands.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http::StatusCode;
use quorate_trace::shown;

use crate::auth::Pass;

/// The orders whose bodies are logged. Those of all others may hold secrets.
const PLAIN_ORDERS: [&str; 4] = ["/admin/cluster", "/admin/expiry", "/admin/indexes", "/admin/salvage"];
/// As much as the handlers take.
const MAX_BODY_BYTES: usize = 2 << 20;
const MAX_LOGGED_LETTERS: usize = 4096;

/// Logs each request that may change something or that shows a group's log, and then how it has ended. The first line comes before
/// any effect, since an order can outlive its caller or its node.
pub async fn log(request: Request, next: Next) -> Response {
    let (head, mut body) = request.into_parts();
    let path = head.uri.path();
    let is_routine = if head.method.is_safe() {
        !path.starts_with("/admin/log/")
    } else {
        path.starts_with("/admin/verify/")
    };
    if is_routine {
        return next.run(Request::from_parts(head, body)).await;
    }
    let token = head.extensions.get::<Pass>().map_or("none".into(), |pass| {
        let name = pass.keeper.read(|book| book.get(pass.hash).map(|it| it.name.clone()));
        format!("{} ({})", pass.hash.id(), shown(&name.unwrap_or_default()))
    });
    let mut order = String::new();
    if PLAIN_ORDERS.contains(&path) {
        let Ok(bytes) = to_bytes(body, MAX_BODY_BYTES).await else {
            return (StatusCode::PAYLOAD_TOO_LARGE, "the order is too large, or was cut short")
                .into_response();
        };
        (order, body) =
            (String::from_utf8_lossy(&bytes).chars().take(MAX_LOGGED_LETTERS).collect(), Body::from(bytes));
    }
    let (id, request) =
        (format!("{:08x}", rand::random::<u32>()), format!("{} {}", head.method, shown(path)));
    tracing::info!(%id, %token, %request, ?order, "an admin's command");
    let response = next.run(Request::from_parts(head, body)).await;
    tracing::info!(%id, status = response.status().as_u16(), "an admin's command has ended");
    response
}
