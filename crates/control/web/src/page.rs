//! The status page. Its files hold no data, so they need no token: the page asks for one, and
//! shows it to the API.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

/// The page holds a token, so it runs only its own scripts and talks only to its own server.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html", include_str!("../page/index.html")),
    ("/page/style.css", "text/css", include_str!("../page/style.css")),
    ("/page/api.js", "text/javascript", include_str!("../page/api.js")),
    ("/page/dom.js", "text/javascript", include_str!("../page/dom.js")),
    ("/page/graph.js", "text/javascript", include_str!("../page/graph.js")),
    ("/page/latencies.js", "text/javascript", include_str!("../page/latencies.js")),
    ("/page/overview.js", "text/javascript", include_str!("../page/overview.js")),
    ("/page/main.js", "text/javascript", include_str!("../page/main.js")),
];

pub fn routes() -> axum::Router {
    FILES.into_iter().fold(axum::Router::new(), |routes, (path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, format!("{kind}; charset=utf-8")),
            (CONTENT_SECURITY_POLICY, POLICY.to_owned()),
            (CACHE_CONTROL, "no-cache".to_owned()),
        ];
        routes.route(path, get((headers, text)))
    })
}
