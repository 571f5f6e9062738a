//! Passes long lists of plain data to the page.

use serde::Serialize;
use wasm_bindgen::prelude::*;

/// Returns `views` as an array. One JSON text for all is several times faster than one for each.
pub(crate) fn convert_views<T: Serialize>(
    views: impl IntoIterator<Item = T>,
) -> Result<JsValue, JsError> {
    let text = serde_json::to_string(&Vec::from_iter(views))?;
    js_sys::JSON::parse(&text).map_err(|_| JsError::new("the browser cannot parse a list of views"))
}

#[derive(Serialize)]
#[serde(untagged)]
enum Update<'a, T> {
    Changed(&'a T),
    /// The view's index in the previous list.
    Unchanged(usize),
}

/// The last list that the page got, with the lane of each view, in ascending order.
pub(crate) struct ViewCache<T>(Vec<(u32, T)>);

impl<T> Default for ViewCache<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: PartialEq + Serialize> ViewCache<T> {
    /// Returns `views` as an array, in which one that the last array had is its index there.
    pub fn update_views(
        &mut self,
        views: impl Iterator<Item = (u32, T)>,
    ) -> Result<JsValue, JsError> {
        let views = Vec::from_iter(views);
        let updates = convert_views(views.iter().map(|(lane, view)| {
            match self.0.binary_search_by_key(lane, |(lane, _)| *lane) {
                Ok(index) if self.0[index].1 == *view => Update::Unchanged(index),
                _ => Update::Changed(view),
            }
        }))?;
        self.0 = views;
        Ok(updates)
    }
}
